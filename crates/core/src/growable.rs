//! Lets a struct gain fields although it is stored or sent in the postcard format.
//!
//! Postcard writes fields one after another, with no names and no lengths, so reader and writer must have the same
//! struct. A growable struct is preceded by its length in bytes. A reader passes over fields at the end that it does not
//! know, and gives those that are missing their `#[serde(default)]`.
//!
//! So a new field goes **at the end, with `#[serde(default)]` and without `skip_serializing_if`**. No field is ever
//! removed, moved or retyped.
//!
//! Use [`growable!`](macro@crate::growable) for all uses of a type, or `#[serde(with = "growable")]` for one field. In JSON,
//! whose fields have names, neither changes anything.

use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeSeed, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Makes a struct growable that derives `Serialize` and `Deserialize` with `#[serde(remote = "Self")]`.
#[macro_export]
macro_rules! growable {
    ($name:ty) => {
        const _: () = {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            #[derive(Serialize)]
            #[serde(transparent)]
            struct Written<'a>(#[serde(with = "Derived")] &'a Derived);
            #[derive(Deserialize)]
            #[serde(transparent)]
            struct Read(#[serde(with = "Derived")] Derived);
            type Derived = $name;

            impl Serialize for $name {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    $crate::growable::serialize(&Written(self), serializer)
                }
            }

            impl<'de> Deserialize<'de> for $name {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    $crate::growable::deserialize(deserializer).map(|Read(value)| value)
                }
            }
        };
    };
}

/// Writes the length of the struct `value`, and then its fields.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        return value.serialize(serializer);
    }
    // Measuring first spares a copy, and one block's error spans can take megabytes.
    let bytes = postcard::experimental::serialized_size(value).map_err(ser::Error::custom)?;
    (bytes, value).serialize(serializer)
}

/// The inverse of [`serialize`].
pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if deserializer.is_human_readable() {
        return T::deserialize(deserializer);
    }
    from_fields(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
}

/// The struct whose first so many fields are encoded in `bytes`.
pub fn from_fields<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> postcard::Result<T> {
    T::deserialize(SeqAccessDeserializer::new(Fields(bytes)))
}

/// The fields of a struct that are not read yet.
struct Fields<'de>(&'de [u8]);

impl<'de> SeqAccess<'de> for Fields<'de> {
    type Error = postcard::Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        field: T,
    ) -> postcard::Result<Option<T::Value>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let mut deserializer = postcard::Deserializer::from_bytes(self.0);
        let value = field.deserialize(&mut deserializer)?;
        self.0 = deserializer.finalize()?;
        Ok(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Old {
        number: u32,
    }
    growable!(Old);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct New {
        number: u32,
        #[serde(default)]
        names: Vec<String>,
    }
    growable!(New);

    fn read_as<T: de::DeserializeOwned>(value: &impl Serialize) -> postcard::Result<T> {
        postcard::from_bytes(&postcard::to_stdvec(value)?)
    }

    #[test]
    fn old_and_new_read_each_other_also_in_the_middle_of_a_message() {
        let new = |number, names: &[&str]| New {
            number,
            names: names.iter().map(ToString::to_string).collect(),
        };
        let olds = (vec![Old { number: 1 }, Old { number: 300 }], 7_u8);
        assert_eq!(read_as(&(vec![new(1, &["a", "b"]), new(300, &[])], 7_u8)).as_ref(), Ok(&olds));
        assert_eq!(read_as(&olds), Ok((vec![new(1, &[]), new(300, &[])], 7_u8)));
    }

    #[test]
    fn a_field_that_is_cut_short_or_has_no_default_is_an_error() {
        assert!(postcard::from_bytes::<New>(&[0]).is_err());
        assert!(postcard::from_bytes::<New>(&[2, 1, 1, 0]).is_err());
    }
}
