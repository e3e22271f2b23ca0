-- A superuser can also disable cleave's event triggers, and none fires for that. So an index of their catalog has a predicate too, as in
-- 24_unwatched.sql. It notes a stray, which has the stores compared. The transaction must enable them again, or later DDL would go unseen.

CREATE FUNCTION cleave.watch_switches() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM pg_index WHERE indexrelid = 'pg_event_trigger_oid_index'::regclass AND indpred IS NULL FOR UPDATE; -- a rival waits here
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM cleave.add_helpers($helpers$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_note_switch() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF current_setting('application_name') <> 'cleave' AND current_setting('cleave.catalog', true) IS NULL THEN
                PERFORM FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation = 'pg_event_trigger'::regclass;
                IF FOUND AND to_regproc('cleave.note_switch') IS NOT NULL THEN
                    PERFORM cleave.note_switch();
                END IF;
            END IF;
            RETURN true;
        END $body$;
        CREATE DOMAIN cleave.predicate AS boolean DEFAULT cleave_note_switch() $helpers$);
    UPDATE pg_index SET indpred = (SELECT typdefaultbin FROM pg_type WHERE oid = to_regtype('cleave.predicate')) WHERE indexrelid = 'pg_event_trigger_oid_index'::regclass;
    PERFORM cleave.add_helpers('DROP DOMAIN cleave.predicate');
END $$;

CREATE FUNCTION cleave.note_switch() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO cleave.strays (command, object, doubt) SELECT 'ALTER EVENT TRIGGER', 'cleave_ddl', pg_current_xact_id()::text
    EXCEPT SELECT command, object, doubt FROM cleave.strays
$$;

CREATE FUNCTION cleave.review_switch() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname IN ('cleave_ddl', 'cleave_drop') AND age(xmin) <= 0) THEN -- it was the application's own
        DELETE FROM cleave.strays WHERE (command, doubt) = (NEW.command, NEW.doubt);
    ELSIF EXISTS (SELECT FROM pg_event_trigger WHERE evtname IN ('cleave_ddl', 'cleave_drop') AND age(xmin) <= 0 AND evtenabled <> 'A') THEN
        RAISE feature_not_supported USING MESSAGE = 'cleave''s event triggers cannot stay disabled, since the database is in several stores', -- unsupported.Unwatched
            HINT = 'Give them ENABLE ALWAYS again in the same transaction.';
    ELSE
        UPDATE cleave.catalog SET version = version + 1 WHERE (SELECT first FROM cleave.meta);
        PERFORM cleave.run_schema_clock_out() FROM cleave.meta WHERE NOT first;
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE (tgrelid, tgname) = ('cleave.strays'::regclass, 'review_switch')) THEN
        CREATE CONSTRAINT TRIGGER review_switch AFTER INSERT ON cleave.strays INITIALLY DEFERRED FOR EACH ROW
        WHEN (NEW.command = 'ALTER EVENT TRIGGER') EXECUTE FUNCTION cleave.review_switch();
        ALTER TABLE cleave.strays ENABLE ALWAYS TRIGGER review_switch;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.watch_switches, cleave.note_switch, cleave.review_switch FROM PUBLIC;
