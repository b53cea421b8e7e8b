//! Where a topic is, and how to be let in.

use std::collections::BTreeMap;
use std::path::Path;
use std::str::FromStr;
use std::{env, fs, io};

use crate::failure;

const VARIABLE_PREFIX: &str = "ETG_KAFKA_";
/// Names a file, and is no property itself.
const FILE_VARIABLE: &str = "ETG_KAFKA_CONFIG";

/// `kafka://BROKER,BROKER/TOPIC`
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
#[display("kafka://{}/{topic}", brokers.join(","))]
pub struct Address {
    /// Each as `host:port`.
    pub brokers: Vec<String>,
    /// The topic's name. In an address [of several](Self::of_topics), their sorted names, separated by commas.
    pub topic: String,
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write a topic as kafka://HOST:PORT,HOST:PORT/TOPIC";
        let (brokers, topic) =
            text.strip_prefix("kafka://").and_then(|rest| rest.split_once('/')).ok_or(FORM)?;
        let is_broker = |broker: &str| {
            let (host, port) = broker.rsplit_once(':').unwrap_or_default();
            !host.is_empty() && !host.contains('@') && port.parse::<u16>().is_ok()
        };
        if !brokers.split(',').all(is_broker) || !is_topic_name(topic) {
            return Err(FORM);
        }
        Ok(Self { brokers: brokers.split(',').map(Into::into).collect(), topic: topic.into() })
    }
}

impl Address {
    /// Parses `kafka://BROKERS/TOPIC,TOPIC`. The order of the topics means nothing.
    pub fn of_topics(text: &str) -> Result<Self, String> {
        let split = text.strip_prefix("kafka://").and_then(|rest| rest.split_once('/'));
        let Some((brokers, list)) = split.filter(|it| !it.1.is_empty()) else {
            return Ok(text.parse()?);
        };
        let address: Self = format!("kafka://{brokers}/topic").parse()?;
        let mut topics = Vec::from_iter(list.split(','));
        topics.sort_unstable();
        if topics[0].is_empty() {
            Err(format!("the list of topics {list} has an empty name"))
        } else if let Some(name) = topics.iter().find(|it| !is_topic_name(it)) {
            Err(format!(
                "{name:?} is no name of a topic, which has only letters, digits, '.', '_' and '-'; there are no patterns, so \
                 list the topics as in kafka://HOST:PORT/a,b"
            ))
        } else if let Some(pair) = topics.windows(2).find(|it| it[0] == it[1]) {
            Err(format!("topic {} is listed twice", pair[0]))
        } else {
            Ok(Self { topic: topics.join(","), ..address })
        }
    }

    /// The name of each topic.
    pub fn topics(&self) -> impl Iterator<Item = &str> {
        self.topic.split(',')
    }
}

fn is_topic_name(name: &str) -> bool {
    !name.is_empty()
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

/// Whether a property is one of TLS or SASL.
pub fn is_security(name: &str) -> bool {
    name.starts_with("ssl.") || name.starts_with("sasl.")
}

/// Client settings under librdkafka's names. They hold secrets, so they cannot be printed.
#[derive(Clone, Default)]
pub struct Properties(BTreeMap<String, String>);

impl Properties {
    /// The `name=value` lines of `file`, or else of the file that `ETG_KAFKA_CONFIG` names.
    /// Variables win over them: `ETG_KAFKA_SASL_PASSWORD` sets `sasl.password`.
    pub fn load(file: Option<&Path>) -> io::Result<Self> {
        let mut properties = Self::default();
        let named = env::var_os(FILE_VARIABLE);
        if let Some(file) = file.or(named.as_deref().map(Path::new)) {
            let read = fs::read_to_string(file).and_then(|text| properties.add_lines(&text));
            read.map_err(|error| failure(format!("cannot read {}: {error}", file.display())))?;
        }
        for (name, value) in env::vars_os().filter(|(name, _)| name != FILE_VARIABLE) {
            if let Some(name) = name.to_string_lossy().strip_prefix(VARIABLE_PREFIX) {
                properties.set(&name.to_lowercase().replace('_', "."), &value.to_string_lossy());
            }
        }
        let has_security = properties.0.keys().any(|name| is_security(name));
        if has_security && properties.get("security.protocol").is_none() {
            return Err(failure("set security.protocol, or TLS and SASL would not be used"));
        }
        Ok(properties)
    }

    /// Refuses settings that only this crate's client supports. librdkafka is built without the HTTP
    /// client that its OAuth needs, and would fail with a message that does not say so.
    ///
    /// It also names the system's certificate authorities unless others are given, as the vendored OpenSSL does not find them.
    pub fn for_librdkafka(mut self) -> io::Result<Self> {
        if self.get("sasl.mechanism").is_some_and(|it| it.eq_ignore_ascii_case("OAUTHBEARER")) {
            return Err(failure(
                "this command cannot log in with OAUTHBEARER; give it a --kafka-config with SCRAM, \
                 PLAIN or a client certificate",
            ));
        }
        if self.get("ssl.ca.location").or(self.get("ssl.ca.pem")).is_none()
            && let Some(file) = openssl_probe::probe().cert_file
        {
            self.set("ssl.ca.location", &file.to_string_lossy());
        }
        Ok(self)
    }

    /// A sentence about the settings that have no effect on this crate's client, if there are any.
    pub fn ignored(&self) -> Option<String> {
        let is_ignored = |name: &&str| {
            !is_security(name) && !matches!(*name, "security.protocol" | "client.rack")
        };
        let names = Vec::from_iter(self.0.keys().map(String::as_str).filter(is_ignored));
        (!names.is_empty())
            .then(|| format!("reading the topic ignores the Kafka settings {}", names.join(", ")))
    }

    /// All that librdkafka needs to reach `address`.
    pub fn with_brokers(
        mut self,
        address: &Address,
    ) -> impl Iterator<Item = (String, String)> + use<> {
        self.set("bootstrap.servers", &address.brokers.join(","));
        self.0.into_iter()
    }

    /// All names and values.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub(crate) fn require(&self, name: &str) -> io::Result<&str> {
        self.get(name).ok_or_else(|| failure(format!("set {name}")))
    }

    fn add_lines(&mut self, text: &str) -> io::Result<()> {
        for (number, line) in (1..).zip(text.lines().map(str::trim)) {
            if !line.is_empty() && !line.starts_with('#') {
                let unclear = || failure(format!("line {number} is not NAME=VALUE"));
                let (name, value) = line.split_once('=').ok_or_else(unclear)?;
                self.set(name.trim(), value.trim());
            }
        }
        Ok(())
    }

    fn set(&mut self, name: &str, value: &str) {
        let name = if name == "sasl.mechanisms" { "sasl.mechanism" } else { name };
        self.0.insert(name.into(), value.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_brokers_and_a_topic_and_no_password() {
        let text = "kafka://a:1,[::1]:9092/otlp_spans";
        assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        for wrong in ["kafka://a:1", "kafka://a/t", "kafka://a:1/", "kafka://me:secret@a:1/t"] {
            assert!(wrong.parse::<Address>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn settings_without_an_effect_are_named() {
        let mut properties = Properties::default();
        properties.add_lines("security.protocol=ssl\nssl.ca.location=a\nclient.rack=a").unwrap();
        assert_eq!(properties.ignored(), None);
        properties.add_lines("group.id=secret\nclient.id=secret").unwrap();
        let warning = properties.ignored().unwrap();
        assert!(warning.contains("client.id, group.id") && !warning.contains("secret"));
    }

    #[test]
    fn librdkafka_trusts_the_systems_authorities_unless_others_are_given() {
        let authorities = |line: &str| {
            let mut properties = Properties::default();
            properties.add_lines(&format!("security.protocol=ssl\n{line}")).unwrap();
            properties.for_librdkafka().unwrap().get("ssl.ca.location").map(Into::into)
        };
        let of_system: Option<std::path::PathBuf> = authorities("");
        assert_eq!(of_system, openssl_probe::probe().cert_file);
        assert_eq!(authorities("ssl.ca.location=own.pem"), Some("own.pem".into()));
        assert_eq!(authorities("ssl.ca.pem=own"), None);
    }

    #[test]
    fn a_bad_line_is_not_shown() {
        let error = Properties::default().add_lines("# c\na = b=c\nsecret").unwrap_err();
        assert_eq!(error.to_string(), "line 3 is not NAME=VALUE");
    }
}
