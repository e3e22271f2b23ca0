-- Format 7 did not note where a carried slot began. So it counts as unread until it is next seen to be read.
UPDATE cleave.feed_origins SET start = coalesce((SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = slot), (SELECT confirmed FROM cleave.slots WHERE name = slot))
WHERE start IS NULL;
