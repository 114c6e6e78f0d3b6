//! The shape of a type's binary encoding, found by letting its `Deserialize` ask for whatever it likes.
//!
//! One such run follows one variant of each enum. So each enum that is met for the first time queues a run for each of
//! its other variants, which repeats the choices that led there. No variant can be missed, however deep or private.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

/// Enums on the way to one value. Only a recursive type has more, and no format is one.
const MAX_CHOICES: usize = 1000;

/// Some types and all that they contain, shown as a line for each struct and each variant.
#[derive(Default)]
pub struct Schema {
    roots: Vec<String>,
    /// By the type's full name, and the variant's number.
    lines: BTreeMap<(&'static str, u32), String>,
}

impl Schema {
    pub fn with<T: DeserializeOwned>(mut self) -> Self {
        let (mut queue, mut met, mut root) = (vec![Vec::new()], BTreeSet::new(), String::new());
        while let Some(choices) = queue.pop() {
            let run = &mut Run { schema: &mut self, queue: &mut queue, met: &mut met, choices, made: 0 };
            if let Err(error) = T::deserialize(Probe { run, shape: &mut root }) {
                panic!("cannot describe {}: {error}", type_name::<T>());
            }
        }
        self.roots.push(root);
        self
    }
}

/// Types are in backticks. Modules are left out, unless two types would then have one name.
impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let short_names: BTreeMap<_, _> = self.lines.keys().map(|&(name, _)| (name, short(name))).collect();
        let is_unique = |name: &&String| short_names.values().filter(|other| other == name).count() == 1;
        let shorten = |text: &str| {
            let parts = text.split('`').map(|it| short_names.get(it).filter(is_unique).map_or(it, String::as_str));
            Vec::from_iter(parts).join("`")
        };
        writeln!(f, "of {}\n", shorten(&self.roots.join(", ")))?;
        let mut lines = Vec::from_iter(self.lines.iter().map(|((name, at), line)| (shorten(name), at, shorten(line))));
        lines.sort();
        lines.iter().try_for_each(|(name, _, line)| writeln!(f, "`{name}`{line}"))
    }
}

/// `driftmoor_group::log::Entry` as `group::Entry`. Rust's own types may move between its crates, so they have none.
fn short(full_name: &str) -> String {
    let is_separator = |c: char| !c.is_alphanumeric() && !"_:".contains(c);
    let shorten = |path: &str| {
        let (first, last) = (path.split("::").next(), path.rsplit("::").next().unwrap_or(path));
        match first.and_then(|first| first.strip_prefix("driftmoor_")) {
            Some(ours) => format!("{ours}::{last}"),
            None => last.to_owned(),
        }
    };
    full_name.split_inclusive(is_separator).map(shorten).collect()
}

struct Run<'a> {
    schema: &'a mut Schema,
    queue: &'a mut Vec<Vec<u32>>,
    met: &'a mut BTreeSet<&'static str>,
    /// The variant to take of each enum in turn, and how many have been taken.
    choices: Vec<u32>,
    made: usize,
}

impl Run<'_> {
    fn choose(&mut self, name: &'static str, variants: usize) -> u32 {
        assert!(self.made < MAX_CHOICES, "{name} is recursive");
        if self.made == self.choices.len() {
            if self.met.insert(name) {
                self.queue.extend((1..variants as u32).map(|other| [&self.choices[..], &[other]].concat()));
            }
            self.choices.push(0);
        }
        self.made += 1;
        self.choices[self.made - 1]
    }
}

/// Makes up one value, and leaves its shape in `shape`.
struct Probe<'a, 'b> {
    run: &'a mut Run<'b>,
    shape: &'a mut String,
}

impl<'b> Probe<'_, 'b> {
    /// Makes up `count` values in a row, and gives their shapes to `describe`.
    fn parts<T>(
        self,
        count: usize,
        visit: impl FnOnce(&mut Parts<'_, 'b>) -> Result<T, Error>,
        describe: impl FnOnce(Vec<String>) -> String,
    ) -> Result<T, Error> {
        let mut parts = Parts { run: self.run, count, shapes: Vec::new() };
        let value = visit(&mut parts)?;
        *self.shape = describe(parts.shapes);
        Ok(value)
    }

    /// Has `define` describe a type of its own line, and leaves only its name here.
    fn named<T>(self, variant: u32, define: impl FnOnce(Probe<'_, 'b>) -> Result<T, Error>) -> Result<T, Error> {
        let mut line = String::new();
        let value = define(Probe { run: self.run, shape: &mut line })?;
        self.run.schema.lines.insert((type_name::<T>(), variant), line);
        *self.shape = format!("`{}`", type_name::<T>());
        Ok(value)
    }
}

fn tuple(shapes: Vec<String>) -> String {
    match &shapes[..] {
        [first, _, _, ..] if shapes.iter().all(|shape| shape == first) => format!("[{first}; {}]", shapes.len()),
        _ => format!("({})", shapes.join(", ")),
    }
}

/// The names are not encoded, but without them two fields of one type could change places unseen.
fn fields(names: &[&str], shapes: Vec<String>) -> String {
    let fields: Vec<_> = names.iter().zip(shapes).map(|(name, shape)| format!("{name}: {shape}")).collect();
    format!(" {{ {} }}", fields.join(", "))
}

/// One is made up, since a type may refuse zero.
macro_rules! primitives {
    ($($method:ident $visit:ident $shape:literal $($value:expr)?;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.shape = $shape.into();
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_, '_> {
    type Error = Error;

    primitives! {
        deserialize_unit visit_unit "()";
        deserialize_bool visit_bool "bool" true;
        deserialize_u8 visit_u8 "u8" 1;
        deserialize_u16 visit_u16 "u16" 1;
        deserialize_u32 visit_u32 "u32" 1;
        deserialize_u64 visit_u64 "u64" 1;
        deserialize_u128 visit_u128 "u128" 1;
        deserialize_i8 visit_i8 "i8" 1;
        deserialize_i16 visit_i16 "i16" 1;
        deserialize_i32 visit_i32 "i32" 1;
        deserialize_i64 visit_i64 "i64" 1;
        deserialize_i128 visit_i128 "i128" 1;
        deserialize_f32 visit_f32 "f32" 1.0;
        deserialize_f64 visit_f64 "f64" 1.0;
        deserialize_char visit_char "char" '1';
        deserialize_str visit_str "String" "1";
        deserialize_string visit_str "String" "1";
        deserialize_bytes visit_bytes "Bytes" &[1];
        deserialize_byte_buf visit_bytes "Bytes" &[1];
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} needs an encoding that describes itself", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.parts(1, |parts| visitor.visit_some(parts.probe()), |shapes| format!("Option<{}>", shapes[0]))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.parts(1, |parts| visitor.visit_seq(parts), |shapes| format!("[{}]", shapes[0]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.parts(2, |parts| visitor.visit_map(parts), |shapes| format!("[{}]", tuple(shapes)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.parts(len, |parts| visitor.visit_seq(parts), tuple)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.named(0, |probe| probe.parts(1, |parts| visitor.visit_newtype_struct(parts.probe()), tuple))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.named(0, |probe| probe.deserialize_tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.named(0, |probe| probe.parts(names.len(), |parts| visitor.visit_seq(parts), |it| fields(names, it)))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let variant = self.run.choose(type_name::<V::Value>(), names.len());
        self.named(variant, |Probe { run, shape }| {
            let value = visitor.visit_enum(Variant(variant, Probe { run, shape }))?;
            shape.insert_str(0, &format!(" {variant} {}", names[variant as usize]));
            Ok(value)
        })
    }
}

struct Parts<'a, 'b> {
    run: &'a mut Run<'b>,
    count: usize,
    shapes: Vec<String>,
}

impl<'b> Parts<'_, 'b> {
    fn probe(&mut self) -> Probe<'_, 'b> {
        Probe { run: self.run, shape: self.shapes.push_mut(String::new()) }
    }
}

impl<'de> SeqAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        (self.shapes.len() < self.count).then(|| seed.deserialize(self.probe())).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.probe())
    }
}

struct Variant<'a, 'b>(u32, Probe<'a, 'b>);

impl<'de, 'a, 'b> EnumAccess<'de> for Variant<'a, 'b> {
    type Error = Error;
    type Variant = Probe<'a, 'b>;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Probe<'a, 'b>), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.parts(1, |parts| seed.deserialize(parts.probe()), tuple)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.parts(names.len(), |parts| visitor.visit_seq(parts), |shapes| fields(names, shapes))
    }
}

#[cfg(test)]
mod tests {
    #![expect(dead_code, reason = "the types are only described")]

    use serde::Deserialize;

    use super::*;

    #[derive(Deserialize)]
    enum Outer {
        Empty,
        Both(Option<Id>, Vec<Inner>),
    }

    #[derive(Deserialize)]
    enum Inner {
        Plain,
        Deep { map: BTreeMap<u8, Result<[u16; 4], String>> },
    }

    #[derive(Deserialize)]
    struct Id(u64);

    #[test]
    fn every_variant_is_found_however_deep_it_lies() {
        let expected = "\
            of `formats::Outer`\n\n\
            `Result<[u16; 4], String>` 0 Ok([u16; 4])\n\
            `Result<[u16; 4], String>` 1 Err(String)\n\
            `formats::Id`(u64)\n\
            `formats::Inner` 0 Plain\n\
            `formats::Inner` 1 Deep { map: [(u8, `Result<[u16; 4], String>`)] }\n\
            `formats::Outer` 0 Empty\n\
            `formats::Outer` 1 Both(Option<`formats::Id`>, [`formats::Inner`])\n";
        assert_eq!(Schema::default().with::<Outer>().to_string(), expected);
    }
}
