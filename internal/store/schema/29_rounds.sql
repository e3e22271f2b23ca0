-- A commit fires deferred triggers in rounds: what one round defers waits for the next. SET CONSTRAINTS ALL IMMEDIATE is the only way
-- to fire them earlier, and would make immediate all that they queue. But it picks its events before it fires the first. So an event
-- of cleave's heads each round, and gives the constraints their timing back.

-- No row is ever committed.
CREATE UNLOGGED TABLE cleave.rounds (heads boolean NOT NULL) WITH (vacuum_truncate = false);

-- Returns the number of the transaction's next command that writes.
CREATE FUNCTION cleave.mark_round(heads boolean) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    place   tid;
    command bigint;
BEGIN
    SET CONSTRAINTS cleave.head DEFERRED; -- or it would fire here, with this function's rights
    INSERT INTO cleave.rounds VALUES (mark_round.heads) RETURNING ctid, cmin::text INTO place, command;
    DELETE FROM cleave.rounds WHERE ctid = place;
    RETURN command + 2;
END $$;

-- Heads a round without giving the transaction an id, where cleave.add_empty_head has run.
CREATE FUNCTION cleave.mark_head() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cleave.rounds'::regclass AND tgname = 'cleave_head') THEN
        SET CONSTRAINTS cleave.head DEFERRED;
        UPDATE cleave.rounds SET heads = true WHERE false;
    ELSE
        PERFORM cleave.mark_round(true);
    END IF;
END $$;

-- Comes before each statement that may defer a trigger which defers something in turn.
CREATE FUNCTION cleave.head_round() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('cleave.headed', true) IS DISTINCT FROM 'on' AND NOT current_setting('transaction_read_only')::boolean THEN
        PERFORM cleave.mark_head(), set_config('cleave.headed', 'on', true);
    END IF;
END $$;

-- Timing lists the transaction's SET CONSTRAINTS, as foreignkey.Enforcer has them. One in a function may not have run.
CREATE FUNCTION cleave.deferrables(timing jsonb) RETURNS TABLE (id oid, schema oid, name name, deferred boolean, unsure boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT k.oid, connamespace, conname, coalesce((said -> 'Deferred')::boolean, condeferred), said @> '{"Unsure": true}' IS TRUE
    FROM pg_constraint k LEFT JOIN LATERAL (
        SELECT said FROM jsonb_array_elements(timing) WITH ORDINALITY t (said, n)
        WHERE said ->> 'Name' = '' OR said ->> 'Name' = conname AND connamespace = (
            SELECT s.oid FROM jsonb_array_elements_text(said -> 'Path') WITH ORDINALITY p (item, place) JOIN pg_namespace s ON nspname = item
            WHERE EXISTS (SELECT FROM pg_constraint WHERE (conname, connamespace) = (k.conname, s.oid)) ORDER BY place LIMIT 1)
        ORDER BY n DESC LIMIT 1) last ON true
    WHERE condeferrable AND pg_describe_object(k.tableoid, k.oid, 0) IS NOT NULL; -- an old snapshot shows those that have been dropped
END $$;

-- This may fire triggers, so it runs as the caller.
CREATE FUNCTION cleave.restore_timing(timing jsonb) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    immediate text := (SELECT string_agg(format('%s.%I', schema::regnamespace, name), ', ') FROM cleave.deferrables(timing)
        WHERE NOT deferred AND has_schema_privilege(schema, 'USAGE') AND NOT pg_is_other_temp_schema(schema));
BEGIN
    SET CONSTRAINTS ALL DEFERRED;
    IF immediate IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate);
    END IF;
END $$;

CREATE FUNCTION cleave.begin_round() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF coalesce(current_setting('cleave.timing', true), '') = '' THEN -- the client or the commit has fired it
        PERFORM set_config('cleave.headed', '', true);
    ELSIF current_setting('cleave.round') = '' AND NOT current_setting('transaction_read_only')::boolean THEN
        PERFORM cleave.restore_timing(current_setting('cleave.timing')::jsonb);
        PERFORM set_config('cleave.round', cleave.mark_round(true)::text, true);
    END IF;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER head AFTER INSERT ON cleave.rounds INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.heads) EXECUTE FUNCTION cleave.begin_round();
ALTER TABLE cleave.rounds ENABLE ALWAYS TRIGGER head;

-- Counts the writes of the tables with a trigger that a round might not fire when the commit would.
CREATE FUNCTION cleave.untimed_writes(timing jsonb, headed boolean) RETURNS numeric LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF headed AND NOT timing @> '[{"Unsure": true}]' THEN
        RETURN 0;
    END IF;
    RETURN (SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(tgrelid) * (tgtype & 4) + pg_stat_get_xact_tuples_deleted(tgrelid) * (tgtype & 8)
            + pg_stat_get_xact_tuples_updated(tgrelid) * (tgtype & 16)), 0)
        FROM cleave.deferrables(timing) JOIN pg_trigger ON tgconstraint = id WHERE NOT tgisinternal AND (unsure OR deferred AND NOT headed));
END $$;

-- Fires rounds until one has written nothing. A commit would fire them unwatched. They run as the caller, under its search_path.
CREATE FUNCTION cleave.fire_deferred_triggers(timing jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    began   pg_catalog.text;
    headed  boolean := (pg_catalog.current_setting('cleave.headed', true) OPERATOR(pg_catalog.=) 'on') IS TRUE;
    untimed numeric := cleave.untimed_writes(timing, true);
    without numeric := CASE WHEN NOT headed THEN cleave.untimed_writes(timing, false) END;
BEGIN
    LOOP
        PERFORM pg_catalog.set_config('cleave.timing', timing::pg_catalog.text, true), pg_catalog.set_config('cleave.round', '', true);
        SET CONSTRAINTS ALL IMMEDIATE;
        began := pg_catalog.current_setting('cleave.round');
        IF began OPERATOR(pg_catalog.=) '' THEN
            PERFORM cleave.restore_timing(timing); -- for what a cascade from another store may yet write
            EXIT;
        END IF;
        headed := true; -- which RESET ALL may have hidden
        EXIT WHEN cleave.mark_round(false) OPERATOR(pg_catalog.=) (began::bigint OPERATOR(pg_catalog.+) 2);
    END LOOP;
    PERFORM pg_catalog.set_config('cleave.timing', '', true);
    IF cleave.untimed_writes(timing, headed) OPERATOR(pg_catalog.<>) (CASE WHEN headed THEN untimed ELSE without END) THEN
        RAISE feature_not_supported USING MESSAGE = 'a deferred trigger has fired a deferrable one, and the router cannot tell when that is due', -- unsupported.DeferredChain
            HINT = 'Send SET CONSTRAINTS as a statement of its own, and end a procedure that commits with COMMIT.';
    END IF;
END $$;
