-- What is done for a flip ahead of its stall.

-- The groups whose flip from an epoch has been asked for. Routers and coordinators then get the follower ready.
CREATE TABLE cleave.imminent (group_id int PRIMARY KEY, epoch bigint NOT NULL, at timestamptz NOT NULL);

-- Also gives the built-in functions the bodies that the flip will need, since that drops every plan in the store.
CREATE FUNCTION cleave.foretell(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cleave.imminent SELECT grp, epoch, clock_timestamp() FROM cleave.authority WHERE group_id = grp
    ON CONFLICT (group_id) DO UPDATE SET epoch = excluded.epoch, at = excluded.at;
    PERFORM cleave.guard_nextval(), cleave.guard_last_values(), cleave.provide_guard_methods(ARRAY(SELECT relation FROM cleave.placed WHERE group_id = grp));
END $$;

-- Undoes that once no flip has been asked for in a while.
CREATE FUNCTION cleave.stand_down() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM cleave.imminent WHERE at < clock_timestamp() - interval '1 min';
    IF FOUND THEN
        PERFORM cleave.touch();
    ELSIF NOT EXISTS (SELECT FROM cleave.imminent) AND (SELECT fenced FROM cleave.nextval_body) THEN
        PERFORM cleave.unguard_nextval();
    END IF;
END $$;

-- Lets a router's transaction plan queries of its own on a follower's tables. It runs none of them there before the store has opened.
-- It does not wait for a copy that is building an index.
CREATE FUNCTION cleave.plan_ahead(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token), set_config('cleave.plans_ahead', md5(cleave.broadcast_proof(true)), true), set_config('lock_timeout', '100ms', true);
END $$;

-- That does not go for a function's queries, whose plans any later caller would find.
CREATE FUNCTION cleave.plans_ahead(stack text) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    proof text := coalesce(current_setting('cleave.plans_ahead', true), '');
BEGIN
    RETURN proof <> '' AND stack = '' AND proof = md5(cleave.broadcast_proof(true));
END $$;

-- These have a backend compile and plan the functions that a flip's held orders would wait for. They change nothing.
CREATE FUNCTION cleave.load_draws() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.is_kept(token, 'cleave.era', cleave.keep_draws('cleave.era', cleave.keep_draws('cleave.era', '{}', '1 s'), '1 s')) FROM cleave.meta;
END $$;

CREATE FUNCTION cleave.load_batches(token text, tables text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    call text;
BEGIN
    PERFORM cleave.require_token(token), cleave.disturbed_since(token, -1, '{cleave.era}');
    FOR call IN
        SELECT format('SELECT cleave.key_%s_share($1, ''{}'')', id) FROM cleave.stand_ins
        WHERE child = ANY (ARRAY(SELECT to_regclass(name) FROM unnest(tables) name)) AND to_regproc(format('cleave.key_%s_share', id)) IS NOT NULL
    LOOP
        EXECUTE call USING token;
    END LOOP;
    PERFORM cleave.decide(token, '{}', '{}', '{}');
    RAISE SQLSTATE 'CL021'; -- which gives up the locks
EXCEPTION WHEN SQLSTATE 'CL021' OR lock_not_available THEN
    NULL;
END $$;

REVOKE ALL ON FUNCTION cleave.foretell, cleave.stand_down, cleave.load_draws FROM PUBLIC;
