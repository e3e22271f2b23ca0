-- Proves that the tables which a write's policies read are as they were on its cut. See internal/cross/join/steady.go.

-- Says whether it is cheaper, or else necessary, to keep the tables' writers out than to scan them.
CREATE FUNCTION cleave.is_better_held(given text, tables text[]) RETURNS boolean LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(given);
    SELECT EXISTS (SELECT FROM unnest(tables) t WHERE cleave.scanner_of(t::regclass) IS NULL) OR (
        SELECT sum(pg_relation_size(part)) > 16 << 20 FROM unnest(tables) t, LATERAL (SELECT t::regclass UNION SELECT relid FROM pg_partition_tree(t::regclass)) p (part));
$$;

-- A digest of the versions of the tables' rows under the caller's snapshot, or NULL if they cannot be scanned.
CREATE FUNCTION cleave.versions_digest(tables text[]) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    relation regclass;
    digest   text := '';
BEGIN
    FOREACH relation IN ARRAY tables::regclass[] LOOP
        IF cleave.scanner_of(relation) IS NULL THEN
            RETURN NULL;
        END IF;
        digest := digest || (cleave.scan(relation,
            'SELECT ARRAY[count(*), bit_xor(hash_record_extended(ROW(tableoid, ctid, xmin), 0))]::text[] FROM ' || cleave.key_table(relation), NULL))::text;
    END LOOP;
    RETURN cleave.time_signature('digest ' || digest);
END $$;
REVOKE ALL ON FUNCTION cleave.versions_digest FROM PUBLIC;

-- Notes what cleave.is_steady must find: the tables as this snapshot has them, or else a transaction that holds them, still open.
CREATE FUNCTION cleave.expect_steady(given text, tables text[], holder xid8) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    claim text;
BEGIN
    PERFORM cleave.require_token(given);
    claim := jsonb_build_object('tables', tables::text, 'holder', holder, 'digest', CASE WHEN holder IS NULL THEN cleave.versions_digest(tables) END);
    PERFORM set_config('cleave.steady', cleave.time_signature('steady ' || claim) || claim, true);
END $$;

-- Goes ahead of each use of the statement's fetched rows. Only the first call has anything to do.
CREATE FUNCTION cleave.is_steady() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    setting text := current_setting('cleave.steady', true);
    claim   jsonb;
    steady  boolean;
BEGIN
    IF setting = 'proved' THEN
        RETURN true;
    ELSIF left(setting, 64) = cleave.time_signature('steady ' || substr(setting, 65)) THEN
        claim := substr(setting, 65);
        steady := CASE WHEN claim ->> 'holder' IS NULL THEN claim ->> 'digest' = cleave.versions_digest((claim ->> 'tables')::text[])
            ELSE pg_xact_status((claim ->> 'holder')::xid8) = 'in progress' END;
    END IF;
    IF steady IS NOT TRUE THEN
        RAISE serialization_failure USING CONSTRAINT = 'cleave_steady', HINT = 'Run the transaction again.',
            MESSAGE = 'a table that a policy reads changed while the statement read other stores';
    END IF;
    RETURN set_config('cleave.steady', 'proved', true) IS NOT NULL;
END $$;
