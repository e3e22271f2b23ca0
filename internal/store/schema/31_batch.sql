-- Batches of deferred statements. Package hot has the argument.

-- A session's currval of this is the transaction in which a router last began a batch there. No application can set it.
CREATE SEQUENCE cleave.batch;

-- A batch knows its children's keys, so stand-ins send it no notes. In its decider they take no locks either: what is
-- written there is visible before any new parent is, and the other parents are pinned.
CREATE FUNCTION cleave.begin_batch(token text, decider boolean) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token), setval('cleave.batch', txid_current()),
        set_config('cleave.batch', CASE WHEN decider THEN 'decider' ELSE 'participant' END, true),
        set_config('cleave.key_parents', '1000000', true), -- as if it had been told of all the new parents that it can keep
        set_config('cleave.key_locks', '-2000', true); -- it must not pass for a bulk load, which holds off every delete of a parent
END $$;

-- A batch goes to a store in one flight, with its commit. A statement that finds something amiss calls this and lets
-- the flight go on, so that one attempt finds every such statement.
CREATE FUNCTION cleave.spoil_batch() RETURNS text LANGUAGE sql RETURN pg_catalog.set_config('cleave.batch_spoilt', 'on', true);

CREATE FUNCTION cleave.check_batch() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('cleave.batch_spoilt', true) OPERATOR(pg_catalog.=) 'on' THEN
        RAISE SQLSTATE 'CL004' USING MESSAGE = 'the batch must run again';
    END IF;
END $$;
