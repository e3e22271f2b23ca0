-- Makes a store's definitions what cleave needs them to be, where no command would.

-- A sequence that cycles has no last value to be used up to. It never leaves the first store: see cleave.require_no_cycle.
CREATE FUNCTION cleave.stop_cycling(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pg_sequence SET seqcycle = false WHERE seqcycle AND seqrelid = ANY (ARRAY(
        SELECT relation FROM cleave.placements_in(scope) WHERE (SELECT seqcycle FROM pg_sequence WHERE seqrelid = relation)));
END $$;

-- Takes what cleave.new_verifiers has given in the first store.
CREATE FUNCTION cleave.adopt_verifiers(given text, verifiers jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    r record;
BEGIN
    PERFORM cleave.require_token(given);
    FOR r IN SELECT a.oid, rolname, rolpassword, value ->> 'verifier' AS verifier, value ->> 'inherit' AS inherit, (value ->> 'oid')::oid AS in_first
        FROM jsonb_each(verifiers) JOIN pg_authid a ON rolname = key WHERE cleave.is_recent(a.xmin)
    LOOP
        INSERT INTO cleave.shared_roles SELECT r.oid, r.in_first
        WHERE r.rolname !~ '^(pg_|cleave_keys_)' AND NOT EXISTS (SELECT FROM cleave.shared_roles WHERE in_first = r.in_first) ON CONFLICT DO NOTHING;
        IF r.rolpassword <> r.verifier THEN
            EXECUTE format('ALTER ROLE %I PASSWORD %L', r.rolname, r.verifier);
        END IF;
        IF r.inherit IS NOT NULL AND current_setting('server_version_num')::int >= 160000 THEN
            UPDATE pg_auth_members SET inherit_option = r.inherit::boolean WHERE member = r.oid AND inherit_option <> r.inherit::boolean;
        END IF;
    END LOOP;
END $$;

-- For a check that has been dropped and added again NOT VALID, with the same meaning.
CREATE FUNCTION cleave.mark_check_valid(rel oid, name name, valid boolean) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_constraint SET convalidated = valid WHERE (conrelid = ANY (rel || ARRAY(SELECT relid::oid FROM pg_partition_tree(rel))) OR contypid = rel) AND conname = name
$$;

REVOKE ALL ON FUNCTION cleave.stop_cycling, cleave.mark_check_valid FROM PUBLIC;
