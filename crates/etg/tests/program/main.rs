//! The real program, with real processes, seen from the outside.
//!
//! Each test makes a [`harness::World`] (folders for streams, a store and a run), starts `etg` in it,
//! and holds the output against bytes written out by hand or against the naive reference. Tests wait
//! for conditions under a generous deadline and assert no speeds. They read `/proc`, so they need Linux.

#![cfg(target_os = "linux")]

mod harness;

mod bad_network;
mod bucket;
mod capture;
mod cat_resume;
mod cat_text;
mod chosen_ids;
mod credentials;
mod error_rules;
mod export;
mod full_disk;
mod gaps;
mod giant_spans;
mod guides;
mod hold;
mod hostile;
mod joining;
mod json_forms;
mod kafka;
mod large_resources;
mod level_streams;
mod lines;
mod listed_again;
mod live;
mod lookback;
mod lost_lines;
mod machines;
mod memory;
mod memory_receiving;
mod migrate;
mod misplaced;
mod monitoring;
mod named_settings;
mod nodes;
mod old_stores;
mod one_sender;
mod operators;
mod other_history;
mod otlp;
mod pace;
mod parquet;
mod planted_secrets;
mod policies;
mod previous_config;
mod providers;
mod query;
mod receiver;
mod receiver_faults;
mod reconfigure;
mod redaction;
mod refusals;
mod reopened;
mod repair;
mod replaced;
mod report_calls;
mod request_log;
mod resume;
mod retention;
mod rotation;
mod sampled;
mod secrets;
mod sender_configs;
mod settings_in_an_upgrade;
mod shared_machine;
mod span_metrics;
mod stalled_stream;
mod status;
mod storage;
mod suspension;
mod taken_spans;
mod terminal;
mod time;
mod unusable_input;
mod up_receiving;
mod upgrades;
mod uptime;
mod verify;
mod via_receiver;
mod windows;
mod wrong_input;
