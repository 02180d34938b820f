use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_json::{Budget, Document, JsonError, Path};

use crate::{join_items, parse_text};

const DOCUMENT: &str = r#"{"a":[1,2.5,{"a":"xy"}],"b-c":{"a":null},"$d":true,"e\"'":0}"#;

fn select_values(text: &str, path: &str) -> Result<String, JsonError> {
    let packed = parse_text(text);
    let document = Document::from_packed(packed.as_bytes());
    let budget = &mut Budget::new(packed.as_bytes().len() + path.len());
    let values = Path::parse(path.as_bytes())?.select_values(document.as_value(), budget)?;
    Ok(join_items(values.len(), |index| values[index].to_string()))
}

#[test]
fn selects_with_either_syntax() {
    for (path, expected) in [
        ("a[0]", "1"),
        (".a[-1].a", r#""xy""#),
        ("[\"b-c\"].a", "null"),
        ("$d", "true"),
        ("$.$d", "true"),
        ("$.b-c.['a']", "null"),
        (r#"$['e"\'']"#, "0"),
        ("$..a[0]", "1"),
        ("$.a[1::-1]", "2.5,1"),
        ("$.a[-9223372036854775808:2]", "1,2.5"),
        ("$.a[1:9223372036854775807:9223372036854775807]", "2.5"),
        ("$.a[0,0,9]", "1,1"),
        ("$.a[?(@ > 1 && !@.a)]", "2.5"),
        ("$.a[?@ == 1.0 || length(@.a) == 2]", r#"1,{"a":"xy"}"#),
        ("$..[?(@.a =~ '(?i)^X')].a", r#""xy""#),
        ("$.a[?match(@.a, 'x')]", ""),
        ("$.a[?search(@.a, '^x|y$')]", ""),
        ("$.a[?match(@.a, '[^$]y')].a", r#""xy""#),
        ("$[?count(@.*) == $.a[0]]", r#"{"a":null}"#),
    ] {
        assert_eq!(select_values(DOCUMENT, path).as_deref(), Ok(expected), "{path}");
    }
}

#[test]
fn error_names_the_offset() {
    let error = select_values(DOCUMENT, "$.a[?(@.a = 1)]").unwrap_err();
    assert_eq!(error.to_string(), "invalid JSON path: expected ')' at offset 10");
}

#[test]
fn costly_path_is_refused() {
    let nested = "[".repeat(128) + &"]".repeat(128);
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let letters: String = (0..100_000).map(|_| if random.random() { 'a' } else { 'b' }).collect();
    let strings = format!("[{}]", join_items(20, |index| format!("\"{index}\"")));
    for (text, path) in [
        (&nested, format!("${}", "..*".repeat(20))),
        (&nested, format!("${}", "[0,0]".repeat(100))),
        (&nested, format!("${}.a{}", "..[?$".repeat(30), "]".repeat(30))),
        (&nested, format!("${}{}", format!("{}[?$", "[0]".repeat(120)).repeat(30), "]".repeat(30))),
        (&nested, format!("$[?{}@]", "(".repeat(100_000))),
        (&nested, format!("${}", "[0]".repeat(1 << 20))),
        (&format!("[\"{letters}\"]"), "$[?@ =~ 'a[ab]{40}c']".into()),
        (&strings, "$[?@ =~ '(a{1000}){1000}']".into()),
        (&strings, "$[?search(@, @)]".into()),
        (&format!("[{}]", join_items(1_100_000, |_| "0".into())), "$[*]".into()),
    ] {
        let result = select_values(text, &path);
        assert!(matches!(result, Err(JsonError::TooCostly(_))), "{path:.40}: {result:.40?}");
    }
}

#[test]
fn ordinary_queries_fit_the_budget_of_a_dense_document() {
    let text = format!("[{}]", join_items(50_000, |_| r#"{"a":1,"b":[0,0]}"#.into()));
    for path in ["$..*", "$..[?(@.a == 1 && @.b[0] == 1)]", "$[::-1].b[-1]", "$[?@.b == $[0].b].a"]
    {
        assert_eq!(select_values(&text, path).err(), None, "{path}");
    }
}

#[test]
fn slice_with_a_step_fits_the_budget_of_an_array_of_digits() {
    let digits = Vec::from_iter((0..50_001).map(|index| index % 10));
    let text = format!("[{}]", join_items(digits.len(), |index| digits[index].to_string()));
    for step in [-9, -3, -2, -1, 2, 3, 9_i32] {
        let mut expected = digits.clone();
        if step < 0 {
            expected.reverse();
        }
        let expected = Vec::from_iter(expected.into_iter().step_by(step.unsigned_abs() as usize));
        let expected = join_items(expected.len(), |index| expected[index].to_string());
        assert!(select_values(&text, &format!("$[::{step}]")).unwrap() == expected, "step {step}");
    }
}

#[test]
fn location_of_each_match_of_a_random_path_selects_that_match() {
    let tokens = Vec::from_iter(
        r#". .. .a .* [0] [-1] [ ] [? ( ) @ $ , : 1 - 'a' "\u00e9" ' \ é == < && ! length( match( =~"#.split(' '),
    );
    let (random, packed, mut match_count) =
        (&mut ChaCha8Rng::seed_from_u64(0), parse_text(DOCUMENT), 0);
    for _ in 0..300_000 {
        let count = random.random_range(0..8);
        let text = "$".to_owned()
            + &String::from_iter((0..count).map(|_| tokens[random.random_range(0..tokens.len())]));
        let Ok(path) = Path::parse(text.as_bytes()) else { continue };
        assert!(path.is_singular() || !Path::is_plainly_singular(text.as_bytes()), "{text}");
        for (location, value) in
            path.find_matches(packed.as_value(), &mut Budget::new(0)).unwrap().iter()
        {
            if !location.is_root() {
                assert_eq!(select_values(DOCUMENT, &location.to_string()), Ok(value.to_string()));
                match_count += 1;
            }
        }
    }
    assert!(match_count > 1000, "{match_count}");
}
