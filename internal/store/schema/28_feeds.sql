-- In a group's owner: what its publications stop publishing at the next flip. Package feed has the argument.
CREATE TABLE cleave.leaving_feeds (group_id int, publication name, relation regclass, PRIMARY KEY (group_id, publication, relation));

-- In its next owner: the slots that go on from there, until their readers may have them.
CREATE TABLE cleave.arriving_feeds (
    slot         name PRIMARY KEY,
    group_id     int    NOT NULL,
    publications name[] NOT NULL,
    source       text   NOT NULL,
    source_slot  name   NOT NULL
);

-- Notes where in the log the relay's writes have ended, and the applications' begin. Like the epoch, that survives a rollback.
CREATE FUNCTION cleave.begin_feeds(grp int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.set_sequence(start, (pg_current_wal_insert_lsn() - '0/0')::bigint, true) FROM to_regclass('cleave.feed_start_' || grp) start WHERE start IS NOT NULL
$$;

-- Comes before the relay's first write to the old copy.
CREATE FUNCTION cleave.end_feeds(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ddl text;
BEGIN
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

REVOKE ALL ON FUNCTION cleave.begin_feeds, cleave.end_feeds FROM PUBLIC;
