-- A pooled connection lacks the currval and lastval of its session's earlier transactions, and stored code could catch the error
-- that it raises for them. So once such code runs, both functions are given a body that fails for good instead.

-- Takes the sequences of which the session has a value, one a line, and lastval.
CREATE FUNCTION cleave.note_recallable(names text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.has_body('lastval()') THEN
        RAISE serialization_failure USING MESSAGE = 'a store is not yet ready to be told of the session''s sequences', HINT = 'Run the transaction again.';
    END IF;
    PERFORM set_config('cleave.recallable', names, true);
END $$;

-- Comes before a call of currval, or with 0 of lastval.
CREATE FUNCTION cleave.admit_recall(seq regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names text := current_setting('cleave.recallable');
BEGIN
    PERFORM set_config('cleave.recallable', '', true);
    PERFORM CASE WHEN seq = 0 THEN lastval() ELSE currval(seq) END;
    PERFORM set_config('cleave.recallable', names, true);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
    IF coalesce((SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = seq), 'lastval') = ANY (string_to_array(names, E'\n')) THEN
        PERFORM cleave.doom('0A000', 'currval and lastval in stored code see only what their own transaction has drawn in their own store', -- unsupported.Currval
            'Pass the value in from the statement, or take it from RETURNING.');
    END IF;
END $$;

-- The planner puts a body in place of a strict function's call only if that body is strict too, hence the sum.
CREATE FUNCTION cleave.guard_recalls() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.claim_built_in('lastval()') THEN
        PERFORM cleave.add_helpers($ddl$CREATE OR REPLACE FUNCTION pg_catalog.cleave_recall(regclass) RETURNS regclass LANGUAGE plpgsql STRICT AS $body$
        BEGIN
            IF pg_catalog.current_setting('cleave.recallable', true) OPERATOR(pg_catalog.<>) '' THEN
                PERFORM cleave.admit_recall($1);
            END IF;
            RETURN $1;
        END $body$ $ddl$);
        PERFORM cleave.give_body('currval(regclass)', 'SELECT pg_catalog.currval(pg_catalog.cleave_recall($1))'),
            cleave.give_body('lastval()', 'SELECT pg_catalog.int8pl(pg_catalog.cleave_recall(0)::pg_catalog.int8, pg_catalog.lastval())'), cleave.replan();
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.guard_recalls FROM PUBLIC;
