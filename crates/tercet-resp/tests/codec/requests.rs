use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_resp::{Limits, ProtocolError, RequestParser, encode_request, hash_slot};

/// Parses `input` as it arrives in pieces of `piece_size` bytes.
fn parse_in_pieces(
    input: &[u8],
    piece_size: usize,
    limits: Limits,
) -> Result<Vec<Vec<Vec<u8>>>, ProtocolError> {
    let (mut parser, mut offset, mut requests) = (RequestParser::new(limits), 0, Vec::new());
    for end in (0..input.len()).step_by(piece_size).chain([input.len()]) {
        while let Some(request) = parser.parse(&input[offset..end])? {
            offset += request.length;
            requests.push(request.arguments.iter().map(|argument| argument.to_vec()).collect());
        }
        assert!(parser.get_required_length() > end - offset);
    }
    Ok(requests)
}

#[test]
fn parses_encoded_requests_however_they_are_split() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut generate_argument =
        || (0..rng.random_range(0..120)).map(|_| rng.random()).collect::<Vec<u8>>();
    let requests: Vec<Vec<_>> =
        (0..120).map(|count| (0..count).map(|_| generate_argument()).collect()).collect();
    let mut input = Vec::new();
    requests.iter().for_each(|request| encode_request(&mut input, request));
    for piece_size in [1, 2, 7, 1000, usize::MAX] {
        assert_eq!(parse_in_pieces(&input, piece_size, Limits::DEFAULT).unwrap(), requests);
    }
}

#[test]
fn result_for_arbitrary_input_does_not_depend_on_splitting() {
    let fragments = [
        "*", "$", "1", "2", "0", "-", "\r\n", "\r", "\n", "a", " ", "\"", "\\", "*1\r\n", "$1\r\n",
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..100_000 {
        let input: String =
            (0..rng.random_range(0..14)).map(|_| *fragments.choose(&mut rng).unwrap()).collect();
        let [split, whole] =
            [1, usize::MAX].map(|size| parse_in_pieces(input.as_bytes(), size, Limits::DEFAULT));
        assert_eq!(split, whole, "{input:?}");
    }
}

/// Restarting on each byte would scan 10^12 arguments.
#[test]
fn parses_a_large_request_that_arrives_byte_by_byte() {
    let mut input = Vec::new();
    encode_request(&mut input, &vec!["a"; 500_000]);
    assert_eq!(parse_in_pieces(&input, 1, Limits::DEFAULT).unwrap()[0].len(), 500_000);
}

#[test]
fn scan_finds_the_length_that_parse_does_however_the_request_is_split() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for _ in 0..2000 {
        let arguments = (0..rng.random_range(3..40)).map(|_| vec![b'$'; rng.random_range(0..120)]);
        let mut input = Vec::new();
        encode_request(&mut input, &Vec::from_iter(arguments));
        let expected = input.len();
        input.extend(b"*1\r\n$1\r\na\r\n");
        let mut parser = RequestParser::new(Limits { max_collected_count: 2, ..Limits::DEFAULT });
        let (mut end, max_count) = (0, rng.random_range(1..50));
        let mut advance = || {
            if parser.get_required_length() > end {
                end = input.len().min(end + rng.random_range(1..300));
            }
            match parser.parse(&input[..end]).map(|request| request.is_some()) {
                Err(ProtocolError::NotCollected) => parser.scan(&input[..end], max_count).unwrap(),
                result => {
                    assert_eq!(result, Ok(false));
                    None
                }
            }
        };
        assert_eq!((0..10_000).find_map(|_| advance()), Some(expected));
        assert_eq!(advance(), Some(expected));
    }
}

#[test]
fn unescapes_inline_arguments() {
    let requests =
        parse_in_pieces(b"\r\n  SET \"a\\x41\\n b\" 'it\\'s' \"\"\r\n", 3, Limits::DEFAULT)
            .unwrap();
    assert_eq!(requests, [vec![], vec![&b"SET"[..], b"aA\n b", b"it's", b""]]);
}

#[test]
fn refuses_a_request_as_soon_as_its_header_is_invalid() {
    let limits = Limits {
        max_argument_count: 3,
        max_argument_bytes: 9,
        max_inline_bytes: 9,
        max_request_bytes: 25,
        ..Limits::DEFAULT
    };
    for (input, expected) in [
        ("*4\r\n", ProtocolError::InvalidArgumentCount),
        ("*111111111111111111111111", ProtocolError::InvalidArgumentCount),
        ("*1\r\n$10\r\n", ProtocolError::InvalidArgumentLength),
        ("*1\r\n$-1\r\n", ProtocolError::InvalidArgumentLength),
        ("*1\r\n:", ProtocolError::UnexpectedType(b':')),
        ("*2\r\n$1\r\na\r\n$9\r\n", ProtocolError::RequestTooLarge(25)),
        ("0123456789", ProtocolError::InlineTooLarge),
        ("\"a\"b\n", ProtocolError::UnbalancedQuotes),
    ] {
        assert_eq!(parse_in_pieces(input.as_bytes(), 1, limits), Err(expected), "{input:?}");
    }
}

#[test]
fn hashes_the_first_nonempty_tag() {
    assert_eq!(hash_slot(b"123456789"), 0x31c3);
    assert_eq!(hash_slot(b"a{123456789}{b}"), 0x31c3);
    assert_eq!(hash_slot(b"a{{b}}"), hash_slot(b"{b"));
    assert_ne!(hash_slot(b"{}{b}"), hash_slot(b"b"));
}
