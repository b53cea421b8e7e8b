//! Reads the ID that tells a topic from an earlier one of its name.

use std::ffi::CString;
use std::time::Duration;

use rdkafka::bindings as sys;
use rdkafka::client::Client;
use rdkafka::types::{RDKafkaAdminOp, RDKafkaRespErr};

use super::failure::Failure;

/// The ID of `topic`, folded into 64 bits. Brokers before Kafka 2.8 have none.
pub fn topic_id(client: &Client, topic: &str, timeout: Duration) -> Result<Option<u64>, Failure> {
    let id = CString::new(topic).ok().and_then(|name| describe(client, &name, timeout));
    let id = id.ok_or_else(|| Failure::NotReady(format!("cannot read the ID of {topic}")))?;
    Ok((id != 0).then_some(id))
}

#[allow(unsafe_code, reason = "rdkafka has no safe interface to DescribeTopics")]
fn describe(client: &Client, topic: &CString, timeout: Duration) -> Option<u64> {
    let (client, mut names) = (client.native_ptr(), [topic.as_ptr()]);
    let timeout_millis = i32::try_from(timeout.as_millis()).unwrap_or(i32::MAX);
    // SAFETY: The request copies its arguments. All that is read belongs to the event, which is destroyed after that, and each
    // pointer that may be null is checked.
    unsafe {
        let queue = sys::rd_kafka_queue_new(client);
        let topics = sys::rd_kafka_TopicCollection_of_topic_names(names.as_mut_ptr(), names.len());
        let options = sys::rd_kafka_AdminOptions_new(
            client,
            RDKafkaAdminOp::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS,
        );
        sys::rd_kafka_DescribeTopics(client, topics, options, queue);
        sys::rd_kafka_AdminOptions_destroy(options);
        sys::rd_kafka_TopicCollection_destroy(topics);
        let event = sys::rd_kafka_queue_poll(queue, timeout_millis);
        sys::rd_kafka_queue_destroy(queue);
        if event.is_null() {
            return None;
        }
        let (result, mut id) = (sys::rd_kafka_event_DescribeTopics_result(event), None);
        if !result.is_null()
            && sys::rd_kafka_event_error(event) == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR
        {
            let mut count = 0;
            let described = sys::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
            if count == 1 && sys::rd_kafka_TopicDescription_error(*described).is_null() {
                let uuid = sys::rd_kafka_TopicDescription_topic_id(*described);
                id = Some(
                    sys::rd_kafka_Uuid_most_significant_bits(uuid)
                        ^ sys::rd_kafka_Uuid_least_significant_bits(uuid),
                );
            }
        }
        sys::rd_kafka_event_destroy(event);
        id.map(i64::cast_unsigned)
    }
}
