//! A `Deserializer` that generates values, and records the schema of the type that requests them.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

/// The variant index of enums, by their path from the root. Others take their first variant.
type Choices = BTreeMap<String, usize>;

/// Generates values of one type until every variant has occurred at every path.
pub struct Generator {
    pending: Vec<(String, Choices)>,
    current: (String, Choices),
    visited_paths: BTreeSet<String>,
    schema: BTreeSet<String>,
    /// The types of the values that the enclosing value has yet to describe.
    type_names: Vec<String>,
}

impl Generator {
    pub fn new() -> Self {
        let (current, visited_paths, schema, type_names) = Default::default();
        Self { pending: vec![Default::default()], current, visited_paths, schema, type_names }
    }

    /// Returns a label and a value. Every `Option` is `Some`, and every collection has one element.
    pub fn generate_next<T: Deserialize<'static>>(
        &mut self,
        name: &str,
        is_last: bool,
    ) -> Option<(String, T)> {
        self.current = self.pending.pop()?;
        let label = format!("{name}{}", self.current.0);
        let value = T::deserialize(Position { generator: self, path: String::new(), is_last })
            .unwrap_or_else(|error| panic!("cannot generate {label}: {error}"));
        self.schema
            .insert(format!("root {name}: {}", self.type_names.drain(..).collect::<String>()));
        Some((label, value))
    }

    pub fn into_schema(self) -> BTreeSet<String> {
        self.schema
    }
}

struct Position<'a> {
    generator: &'a mut Generator,
    path: String,
    /// No bytes of the message follow this value.
    is_last: bool,
}

impl Position<'_> {
    /// Generates `count` elements for `visit`, and returns their types with its result.
    fn generate_elements<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(Elements) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let start_index = self.generator.type_names.len();
        let parent = Position { generator: self.generator, path: self.path.clone(), ..*self };
        let value = visit(Elements { parent, index: 0, count })?;
        Ok((value, self.generator.type_names.split_off(start_index)))
    }

    /// For a type without a name: it is described as `prefix`, and its elements in parentheses.
    fn generate_anonymous<T>(
        mut self,
        prefix: &str,
        count: usize,
        visit: impl FnOnce(Elements) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, types) = self.generate_elements(count, visit)?;
        self.generator.type_names.push(format!("{prefix}({})", types.join(", ")));
        Ok(value)
    }

    /// For a struct or a variant. The fields of a tuple have empty names.
    fn generate_fields<T>(
        &mut self,
        name: &str,
        fields: &[&str],
        visit: impl FnOnce(Elements) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, types) = self.generate_elements(fields.len(), visit)?;
        let schema = &mut self.generator.schema;
        for (index, (field, type_name)) in fields.iter().zip(types).enumerate() {
            schema
                .insert(format!("{name} field {index:02} {field}: {type_name}").replace(" :", ":"));
        }
        if !self.is_last {
            schema.insert(format!("{name} field count: {}", fields.len()));
        } else if fields.is_empty() {
            schema.insert(name.to_owned());
        }
        Ok(value)
    }

    fn generate_struct<T>(
        mut self,
        name: &str,
        fields: &[&str],
        visit: impl FnOnce(Elements) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let value = self.generate_fields(name, fields, visit)?;
        self.generator.type_names.push(name.to_owned());
        Ok(value)
    }
}

macro_rules! generate_primitives {
    ($($method:ident => $visit:ident($($value:expr)?) $type_name:literal,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.generator.type_names.push($type_name.to_owned());
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for Position<'_> {
    type Error = Error;

    generate_primitives! {
        deserialize_unit => visit_unit() "()",
        deserialize_bool => visit_bool(true) "bool",
        deserialize_u8 => visit_u8(1) "u8",
        deserialize_u32 => visit_u32(320_000) "u32",
        deserialize_u64 => visit_u64(64 << 32) "u64",
        deserialize_u128 => visit_u128(128 << 64) "u128",
        deserialize_i32 => visit_i32(-32) "i32",
        deserialize_i64 => visit_i64(-64) "i64",
        deserialize_f32 => visit_f32(0.25) "f32",
        deserialize_f64 => visit_f64(0.5) "f64",
        deserialize_str => visit_borrowed_str("text") "string",
        deserialize_string => visit_borrowed_str("text") "string",
        deserialize_bytes => visit_borrowed_bytes(b"\0") "bytes",
        deserialize_byte_buf => visit_borrowed_bytes(b"\0") "bytes",
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("no value is defined for the type at {}", self.path)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    /// A slot map is valid only if it covers every slot, so a pair is the first and the last slot.
    fn deserialize_u16<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.generator.type_names.push("u16".to_owned());
        visitor.visit_u16(if self.path.ends_with(".0") { 0 } else { 16_383 })
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.generate_anonymous("Option", 1, |mut elements| visitor.visit_some(elements.advance()))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        Self { is_last: false, ..self }
            .generate_anonymous("List", 1, |list| visitor.visit_seq(list))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        Self { is_last: false, ..self }.generate_anonymous("Map", 2, |map| visitor.visit_map(map))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generate_anonymous("", count, |elements| visitor.visit_seq(elements))
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generate_struct(name, &[], |_| visitor.visit_unit())
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generate_struct(name, &[""], |mut fields| {
            visitor.visit_newtype_struct(fields.advance())
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generate_struct(name, &vec![""; count], |fields| visitor.visit_seq(fields))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generate_struct(name, fields, |fields| visitor.visit_seq(fields))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let Self { generator, path, is_last } = self;
        let (label, choices) = &generator.current;
        if generator.visited_paths.insert(path.clone()) {
            for (index, variant) in variants.iter().enumerate().skip(1) {
                let mut choices = choices.clone();
                choices.insert(path.clone(), index);
                generator.pending.push((format!("{label} {name}::{variant}"), choices));
            }
        }
        let index = choices.get(&path).copied().unwrap_or(0);
        let position = Position { generator, path: format!("{path}/{index}"), is_last };
        let variant_name = format!("{name} variant {index:02} {}", variants[index]);
        let value = visitor.visit_enum(Variant { position, index, name: variant_name })?;
        generator.type_names.push(name.to_owned());
        Ok(value)
    }
}

struct Elements<'a> {
    parent: Position<'a>,
    index: usize,
    count: usize,
}

impl Elements<'_> {
    fn advance(&mut self) -> Position<'_> {
        let path = format!("{}.{}", self.parent.path, self.index);
        self.index += 1;
        let is_last = self.parent.is_last && self.index == self.count;
        Position { generator: self.parent.generator, path, is_last }
    }
}

impl SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        (self.index < self.count).then(|| seed.deserialize(self.advance())).transpose()
    }
}

impl MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.advance())
    }
}

struct Variant<'a> {
    position: Position<'a>,
    index: usize,
    name: String,
}

impl EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.index as u32))?, self))
    }
}

impl VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(mut self) -> Result<(), Error> {
        self.position.generate_fields(&self.name, &[], |_| Ok(()))
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(
        mut self,
        seed: T,
    ) -> Result<T::Value, Error> {
        self.position
            .generate_fields(&self.name, &[""], |mut fields| seed.deserialize(fields.advance()))
    }

    fn tuple_variant<V: Visitor<'static>>(
        mut self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.position
            .generate_fields(&self.name, &vec![""; count], |fields| visitor.visit_seq(fields))
    }

    fn struct_variant<V: Visitor<'static>>(
        mut self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.position.generate_fields(&self.name, fields, |fields| visitor.visit_seq(fields))
    }
}
