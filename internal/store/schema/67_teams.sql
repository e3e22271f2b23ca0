-- Until cleave's user is a superuser, no event trigger holds dynamic SQL to the groups' roles. So a router compares the schema of
-- each group that has one, before and after such a statement. Locks alone would not tell DDL from TRUNCATE or LOCK.

-- These change with DDL on some relations, and not with TRUNCATE or ANALYZE.
CREATE FUNCTION cleave.relation_facts(rels oid[]) RETURNS SETOF text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(' ', oid, relname, relnamespace, relowner, relpersistence, relrowsecurity, reloptions, relacl)
    FROM pg_class WHERE oid IN (SELECT unnest(rels))
    UNION ALL
    SELECT written::text FROM (
        SELECT attrelid, xmin FROM pg_attribute WHERE attnum > 0 AND attrelid >= 16384
        UNION ALL SELECT adrelid, xmin FROM pg_attrdef
        UNION ALL SELECT indrelid, xmin FROM pg_index
        UNION ALL SELECT inhrelid, xmin FROM pg_inherits
        UNION ALL SELECT tgrelid, xmin FROM pg_trigger
        UNION ALL SELECT ev_class, xmin FROM pg_rewrite
        UNION ALL SELECT polrelid, xmin FROM pg_policy) of_relations (relation, written)
    WHERE relation IN (SELECT DISTINCT unnest(rels))
$$;

CREATE FUNCTION cleave.team_digests() RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(jsonb_object_agg(id, (
        SELECT coalesce(sum(hashtextextended(fact, 0)), 0) FROM (
            SELECT cleave.relation_facts(rels || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (rels)))
            UNION ALL SELECT concat(oid, xmin) FROM pg_constraint WHERE conrelid = ANY (rels)) facts (fact))), '{}')
    FROM (SELECT id, ARRAY(SELECT relation::oid FROM cleave.placed WHERE group_id = id) AS rels FROM cleave.groups WHERE role <> '') g
$$;
REVOKE ALL ON FUNCTION cleave.team_digests FROM PUBLIC;

CREATE FUNCTION cleave.note_teams(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    digests text;
BEGIN
    PERFORM cleave.require_token(token);
    digests := cleave.team_digests();
    PERFORM set_config('cleave.teams', cleave.time_signature('teams ' || digests) || digests, true);
END $$;

-- With no note, as after RESET ALL, it goes by the locks alone. Those also tell the statement's DDL from another session's.
CREATE FUNCTION cleave.confirm_teams(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    setting text := current_setting('cleave.teams', true);
    before  jsonb := CASE WHEN left(setting, 64) = cleave.time_signature('teams ' || substr(setting, 65)) THEN substr(setting, 65) END;
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.require_team(key::int) FROM jsonb_each(cleave.team_digests())
    WHERE CASE WHEN value IS DISTINCT FROM before -> key THEN EXISTS (
        SELECT FROM pg_locks l LEFT JOIN pg_index i ON i.indexrelid = l.relation
        WHERE l.pid = pg_backend_pid() AND l.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
            AND coalesce(i.indrelid, l.relation) IN ( -- a table that has been dropped is only among the members
                SELECT relation::oid FROM cleave.placed WHERE group_id = key::int UNION SELECT relation::oid FROM cleave.members WHERE group_id = key::int)) END;
END $$;
