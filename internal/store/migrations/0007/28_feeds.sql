CREATE TABLE cleave.slots (
    name      name   PRIMARY KEY,
    plugin    name   NOT NULL,
    confirmed pg_lsn NOT NULL,
    timeline  text   NOT NULL,
    routed    boolean,
    since     pg_lsn
);
CREATE TABLE cleave.whole_publications (publication oid PRIMARY KEY);
CREATE TABLE cleave.listed_schemas (
    publication oid,
    schema      oid,
    only_group  int,
    gone        int[] NOT NULL DEFAULT '{}',
    added       oid[] NOT NULL DEFAULT '{}',
    family      text  NOT NULL,
    PRIMARY KEY (publication, schema)
);

CREATE TABLE cleave.feed_turns (
    group_id int PRIMARY KEY,
    turn     bigint NOT NULL,
    digest   text,
    readers  jsonb,
    until    pg_lsn,
    timeline text
);
CREATE TABLE cleave.feed_carries (group_id int PRIMARY KEY, rank bigint[] NOT NULL, plan text, source text, suffix text);
CREATE TABLE cleave.arriving_publications (name name PRIMARY KEY, group_id int NOT NULL, original name NOT NULL, opening text NOT NULL);
INSERT INTO cleave.arriving_publications SELECT pubname, group_id, pubname, '' FROM pg_publication, cleave.authority
WHERE state = 'follower' AND pubname ~ format('_g%se%s$', group_id, epoch + 1);

ALTER TABLE cleave.arriving_feeds ADD unread name[], ADD hidden name, ADD timeline text, ADD until pg_lsn, ADD dropped name, ADD lost text;
UPDATE cleave.arriving_feeds SET (unread, hidden, timeline) = (ARRAY[source_slot], 'cleave_feed_' || md5(slot), '');
ALTER TABLE cleave.arriving_feeds ALTER unread SET NOT NULL, ALTER hidden SET NOT NULL, ALTER timeline SET NOT NULL;
