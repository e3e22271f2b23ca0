-- In a group's owner: what its publications stop publishing at the next flip. Package feed has the argument.
CREATE TABLE cleave.leaving_feeds (group_id int, publication name, relation regclass, PRIMARY KEY (group_id, publication, relation));

-- What they published until the last one, as subscribers list it.
CREATE TABLE cleave.left_feeds (group_id int, publication name, relation regclass);

CREATE TABLE cleave.feed_turns (
    group_id int PRIMARY KEY,
    turn     bigint NOT NULL,
    digest   text,   -- of the feeds that the last turn has readied; null until it ends
    readers  jsonb,  -- the slots when the group last left, each with the command that was reading it
    until    pg_lsn, -- the end of the log then
    timeline text
);

-- In its next owner: the latest turn, and the publications that it was given.
CREATE TABLE cleave.feed_carries (group_id int PRIMARY KEY, rank bigint[] NOT NULL, plan text, source text, suffix text);
CREATE TABLE cleave.arriving_publications (name name PRIMARY KEY, group_id int NOT NULL, original name NOT NULL, opening text NOT NULL);

-- After the flip: the slots that go on from there, until their readers have them.
CREATE TABLE cleave.arriving_feeds (
    slot         name PRIMARY KEY,
    group_id     int    NOT NULL,
    publications name[] NOT NULL,
    source       text   NOT NULL,
    source_slot  name   NOT NULL,
    unread       name[] NOT NULL,
    hidden       name   NOT NULL,
    timeline     text   NOT NULL,
    until        pg_lsn,
    dropped      name,
    lost         text
);

-- What is remembered of those slots afterwards.
CREATE TABLE cleave.feed_origins (
    slot    name PRIMARY KEY,
    origin  text NOT NULL, -- the slot that its reader began with, and that slot's store unless it is the first
    sources text[],        -- the slots that it continues
    start   pg_lsn
);

CREATE VIEW cleave.held_feeds AS
SELECT group_id FROM cleave.feed_carries WHERE plan IS NOT NULL UNION SELECT group_id FROM cleave.arriving_feeds WHERE lost IS NULL;

-- Only while a slot is being read does anything show which publications it is for.
CREATE VIEW cleave.feed_readers AS
SELECT slot_name AS slot, CASE WHEN backend_type = 'walsender' THEN query ELSE '' END AS command
FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid WHERE database = current_database() AND plugin = 'pgoutput' AND slot_name !~ '^cleave_(feed_|keeper)';

-- Changes with anything that decides what is published of a group, and with the slots that go by no publication.
CREATE FUNCTION cleave.feeds_digest(grp int) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    facts text[] := ARRAY(SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput' AND slot_name <> 'cleave_keeper_copy' ORDER BY 1);
BEGIN
    IF EXISTS (SELECT FROM pg_publication) THEN
        facts := facts || ARRAY(SELECT p::text || entry FROM pg_publication p JOIN (
            SELECT prpubid, prrelid, r::text FROM pg_publication_rel r
            UNION ALL
            SELECT pnpubid, c.oid, c.oid::text FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid AND relkind IN ('r', 'p')
        ) e (publication, rel, entry) ON publication = p.oid WHERE (SELECT group_id FROM cleave.placements WHERE relation = rel) = grp ORDER BY 1);
        facts := facts || ARRAY(SELECT DISTINCT 'a first copy' FROM cleave.feed_readers WHERE facts <> '{}' AND slot ~ '^pg_\d+_sync_');
    END IF;
    RETURN md5(facts::text);
END $$;

CREATE FUNCTION cleave.feeds_are_ready(grp int) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM cleave.feed_turns WHERE group_id = grp AND digest = cleave.feeds_digest(grp))
$$;

-- Says whether PostgreSQL may refuse updates and deletes of a table that is published so. See its CheckCmdReplicaIdentity.
CREATE FUNCTION cleave.lacks_identity(r pg_publication_rel) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (
        SELECT FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        JOIN pg_attribute listed ON (listed.attrelid, listed.attname) = (r.prrelid, a.attname),
        LATERAL (SELECT relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid AND a.attnum = ANY (indkey[:indnkeyatts - 1])
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)) i (identifies)
        WHERE relkind = 'r' AND c.oid = ANY (r.prrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(r.prrelid)))
        GROUP BY c.oid HAVING NOT bool_or(identifies) OR bool_or(CASE
            WHEN NOT identifies THEN strpos(r.prqual::text, ':varattno ' || listed.attnum || ' ') > 0
            WHEN r.prattrs IS NOT NULL THEN listed.attnum <> ALL (r.prattrs)
            ELSE a.attgenerated <> '' AND a.attgenerated::text <> (SELECT to_jsonb(p) ->> 'pubgencols' FROM pg_publication p WHERE oid = r.prpubid) END))
$$;

-- Returns the rank of a new turn, or null in a flip.
CREATE FUNCTION cleave.take_feed_turn(grp int) RETURNS bigint[] LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH open AS (SELECT epoch FROM cleave.authority WHERE group_id = grp AND state = 'owner' FOR SHARE),
    gone AS (DELETE FROM cleave.leaving_feeds USING open WHERE group_id = grp)
    INSERT INTO cleave.feed_turns AS t SELECT grp, 1 FROM open ON CONFLICT (group_id) DO UPDATE SET turn = t.turn + 1, digest = NULL RETURNING ARRAY[(TABLE open), turn]
$$;

CREATE FUNCTION cleave.admit_feed_turn(grp int, of_rank bigint[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cleave.feed_carries AS c VALUES (grp, of_rank) ON CONFLICT (group_id) DO UPDATE SET rank = of_rank WHERE c.rank <= of_rank;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'another flip of the group has begun';
    END IF;
END $$;

-- The number that ends the next names. A reader may still use those that the owner has, which the text holds, and this store's.
CREATE FUNCTION cleave.next_feed_number(grp int, names text) RETURNS numeric LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT 1 + greatest(max(found[1]::numeric), (SELECT epoch FROM cleave.authority WHERE group_id = grp))
    FROM regexp_matches(names || ARRAY(SELECT pubname FROM pg_publication EXCEPT SELECT name FROM cleave.arriving_publications
        UNION SELECT slot FROM cleave.feed_readers)::text, format('_g%se(\d+)', grp), 'g') found
$$;

-- Ends the wait of a group's feeds. The record of a lost one stays.
CREATE FUNCTION cleave.tidy_feeds(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE slot_name = 'cleave_feed_' || grp OR slot_name IN (SELECT hidden FROM cleave.arriving_feeds WHERE group_id = grp);
    DELETE FROM cleave.arriving_feeds WHERE group_id = grp AND lost IS NULL;
    DELETE FROM cleave.arriving_publications WHERE group_id = grp;
    UPDATE cleave.feed_carries SET (plan, source, suffix) = (NULL, NULL, NULL) WHERE group_id = grp;
    PERFORM cleave.run_own_ddl('DROP SEQUENCE ' || start) FROM to_regclass('cleave.feed_start_' || grp) start WHERE start IS NOT NULL;
END $$;

CREATE FUNCTION cleave.discard_feeds(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.run_own_ddl(format('DROP PUBLICATION IF EXISTS %I', name)) FROM cleave.arriving_publications WHERE group_id = grp;
    PERFORM cleave.tidy_feeds(grp);
    DELETE FROM cleave.arriving_feeds WHERE group_id = grp;
END $$;

CREATE FUNCTION cleave.open_publications(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl(opening), cleave.hush_capture(false)
    FROM cleave.arriving_publications JOIN pg_publication ON pubname = name WHERE group_id = grp AND opening <> '';
    UPDATE cleave.arriving_publications SET opening = '' WHERE group_id = grp;
END $$;

-- Notes where in the log the relay's writes have ended, and the applications' begin. Like the epoch, that survives a rollback.
CREATE FUNCTION cleave.begin_feeds(grp int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.open_publications(grp), cleave.set_sequence(start, (pg_current_wal_insert_lsn() - '0/0')::bigint, true)
    FROM to_regclass('cleave.feed_start_' || grp) start WHERE start IS NOT NULL
$$;

-- Comes before the relay's first write to the old copy.
CREATE FUNCTION cleave.end_feeds(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ddl text;
BEGIN
    UPDATE cleave.feed_turns SET (readers, until, timeline) = ((SELECT jsonb_object_agg(slot, command) FROM (TABLE cleave.feed_readers
            UNION ALL -- a new primary may have yet to make them again
            SELECT name, '' FROM cleave.slots s WHERE s.timeline <> cleave.timeline() AND plugin = 'pgoutput' AND name !~ '^cleave_(feed_|keeper)') r),
        pg_current_wal_flush_lsn(), coalesce((SELECT min(s.timeline) FROM cleave.slots s), cleave.timeline()))
    WHERE group_id = grp AND grp IN (SELECT f.group_id FROM cleave.leaving_feeds f);
    PERFORM pg_stat_reset_replication_slot(slot) FROM cleave.feed_readers WHERE FOUND; -- which tells it from a later slot of its name
    DELETE FROM cleave.left_feeds WHERE group_id = grp;
    INSERT INTO cleave.left_feeds SELECT DISTINCT grp, pubname, relid FROM pg_publication, pg_get_publication_tables(pubname)
    WHERE pubname IN (SELECT publication FROM cleave.leaving_feeds WHERE group_id = grp) AND (SELECT group_id FROM cleave.placements WHERE relation = relid) = grp;
    UPDATE cleave.listed_schemas l SET gone = gone || grp FROM pg_publication p
    WHERE p.oid = l.publication AND pubname IN (SELECT f.publication FROM cleave.leaving_feeds f WHERE group_id = grp);
    FOR ddl IN
        WITH ended AS (DELETE FROM cleave.leaving_feeds WHERE group_id = grp RETURNING *)
        SELECT format('ALTER PUBLICATION %I DROP TABLE ONLY %s', pubname, relation)
        FROM ended JOIN pg_publication p ON pubname = publication JOIN pg_publication_rel ON (prpubid, prrelid) = (p.oid, relation)
    LOOP
        PERFORM cleave.hush_capture(true), cleave.run_own_ddl(ddl), cleave.hush_capture(false);
    END LOOP;
END $$;

-- A subscriber skips the changes of any table that its last refresh has not listed. So for as long as it has yet to confirm a departed group's,
-- this gives what to add to the query by which it lists them. It is known by its slot's name, or by that of the slot's reader.
CREATE FUNCTION cleave.tables_still_fed(subscriber text, query text) RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(string_agg(DISTINCT format(' UNION SELECT %L, %L%s', nspname, relname, CASE WHEN query ~ 't[.]attnames|gpt[.]attrs' THEN ', NULL' END), ''), '')
    FROM cleave.left_feeds JOIN cleave.feed_turns USING (group_id) JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
    WHERE strpos(query, quote_literal(publication)) > 0 AND EXISTS (
        SELECT FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid
        WHERE readers ? slot_name AND confirmed_flush_lsn < until AND subscriber IN (slot_name, application_name))
$$;

REVOKE ALL ON FUNCTION cleave.tables_still_fed, cleave.feeds_digest, cleave.feeds_are_ready, cleave.lacks_identity, cleave.take_feed_turn, cleave.admit_feed_turn, cleave.tidy_feeds,
    cleave.next_feed_number, cleave.discard_feeds, cleave.open_publications, cleave.begin_feeds, cleave.end_feeds FROM PUBLIC;
