//! Requests and replies parse the same however their bytes are split.
#![no_main]

use tercet_resp::{ProtocolError, ReplyScanner, RequestParser, Value, encode_request};

type ParseResult = Result<Option<(Vec<Vec<u8>>, usize)>, ProtocolError>;

fn parse_request(input: &[u8], chunk_length: usize) -> ParseResult {
    let mut parser = RequestParser::default();
    for end in (0..input.len()).step_by(chunk_length).chain([input.len()]) {
        if let Some(request) = parser.parse(&input[..end])? {
            let arguments = request.arguments.iter().map(|argument| argument.to_vec()).collect();
            return Ok(Some((arguments, request.length)));
        }
    }
    Ok(None)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let request = parse_request(input, usize::MAX);
    assert_eq!(parse_request(input, 1), request);
    if let Ok(Some((arguments, _))) = request {
        let mut encoded = Vec::new();
        encode_request(&mut encoded, &arguments);
        assert_eq!(parse_request(&encoded, 7), Ok(Some((arguments, encoded.len()))));
    }
    if let Ok(Some((_, length))) = Value::parse(input) {
        let mut scanner = ReplyScanner::default();
        assert_eq!(scanner.scan(&input[..length / 2]).unwrap(), None);
        assert_eq!(scanner.scan(input).unwrap(), Some(length));
    }
});
