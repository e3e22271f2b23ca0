CREATE TABLE cleave.feed_origins (slot name PRIMARY KEY, origin text NOT NULL, sources text[], start pg_lsn);
INSERT INTO cleave.feed_origins SELECT slot, regexp_replace(slot, '_g\d+e\d+$', '')
FROM (SELECT slot FROM cleave.arriving_feeds UNION SELECT name FROM cleave.slots UNION SELECT slot_name FROM pg_replication_slots) s WHERE slot ~ '_g\d+e\d+$';
