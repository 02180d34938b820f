//! Bounds the time that a case-insensitive pattern takes to compile. The compiler visits each
//! character of each class, and again for each class that encloses it.

use std::convert::Infallible;

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, Ast, ClassPerlKind, ClassSetBinaryOp, ClassSetItem, Flag};

const ALL_CHARACTER_COUNT: usize = char::MAX as usize;
const WORD_CHARACTER_COUNT: usize = 150_000;
const SMALL_CLASS_COUNT: usize = 1000;

#[derive(Default)]
struct ClassCounter {
    has_case_flag: bool,
    character_count: usize,
    nested_class_count: usize,
}

impl ast::Visitor for ClassCounter {
    type Output = usize;
    type Err = Infallible;

    fn finish(self) -> Result<usize, Infallible> {
        Ok(usize::from(self.has_case_flag) * self.character_count * (1 + self.nested_class_count))
    }

    fn visit_pre(&mut self, ast: &Ast) -> Result<(), Infallible> {
        let flags = match ast {
            Ast::Flags(setting) => Some(&setting.flags),
            Ast::Group(group) => group.flags(),
            _ => None,
        };
        self.has_case_flag |=
            flags.and_then(|flags| flags.flag_state(Flag::CaseInsensitive)) == Some(true);
        self.character_count +=
            if matches!(ast, Ast::ClassUnicode(_)) { ALL_CHARACTER_COUNT } else { 0 };
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        self.nested_class_count += usize::from(matches!(item, ClassSetItem::Bracketed(_)));
        self.character_count += match item {
            ClassSetItem::Range(range) => range.end.c as usize - range.start.c as usize,
            ClassSetItem::Unicode(_) => ALL_CHARACTER_COUNT,
            ClassSetItem::Perl(class) if class.negated => ALL_CHARACTER_COUNT,
            ClassSetItem::Ascii(class) if class.negated => ALL_CHARACTER_COUNT,
            ClassSetItem::Bracketed(class) if class.negated => ALL_CHARACTER_COUNT,
            ClassSetItem::Perl(class) if class.kind == ClassPerlKind::Word => WORD_CHARACTER_COUNT,
            _ => SMALL_CLASS_COUNT,
        };
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Infallible> {
        self.nested_class_count += 1;
        Ok(())
    }
}

pub(super) fn count_folded_characters(source: &str) -> usize {
    let Ok(ast) = Parser::new().parse(source) else { return 0 };
    let Ok(count) = ast::visit(&ast, ClassCounter::default());
    count
}
