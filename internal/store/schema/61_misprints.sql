-- The columns whose values a copy could change or refuse, in a store of the given major version. The trial is an expression, with %s for a value,
-- that fails for such a value. It is null if no value of the type can be trusted.
CREATE FUNCTION cleave.doubtful_columns(grp int, target_major int) RETURNS TABLE (rel oid, name name, trial text, tried_by_move boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH columns AS MATERIALIZED (
        SELECT attrelid, attname, atttypid, atttypmod FROM cleave.placements JOIN pg_attribute ON attrelid = relation
        WHERE group_id = grp AND kind IN ('r', 'm') AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    ), types AS MATERIALIZED (SELECT atttypid, cleave.base_type(atttypid) AS base, cleave.misprints(atttypid) FROM columns GROUP BY 1)
    SELECT attrelid, attname, cleave.printable(base), true FROM columns JOIN types USING (atttypid) WHERE misprints
    UNION ALL -- moddatetime heeds no precision, and its trigger may have been dropped since
    SELECT attrelid, attname, format($trial$CASE WHEN %%1$s <> (%%1$s + interval '0')::%s
        THEN cleave.fail('22000', 'a value has more digits than its precision, and would be rounded', '') ELSE true END$trial$, format_type(atttypid, atttypmod)), false
    FROM columns WHERE atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype) AND atttypmod BETWEEN 0 AND 5 AND EXISTS (SELECT FROM pg_proc WHERE proname = 'moddatetime')
    UNION ALL
    SELECT attrelid, attname, $trial$CASE WHEN NOT isfinite(%s) THEN cleave.fail('22000', 'the target''s version has no infinite interval', '') ELSE true END$trial$, true
    FROM columns JOIN types USING (atttypid) WHERE base = 'interval'::regtype AND target_major < 17 AND current_setting('server_version_num')::int >= 170000
$$;

-- Puts a column's values to their trial, until a deadline, and returns the error of one that fails it. The caller rolls back.
CREATE FUNCTION cleave.try_values(rel oid, name name, trial text, deadline timestamptz) RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lc_monetary = 'C' SET lock_timeout = '1s' SET jit = off AS $$
BEGIN
    PERFORM set_config('session_replication_role', 'replica', true), set_config('cleave.relay', 'on', true);
    PERFORM cleave.as_owner(rel, true, format('SELECT FROM pg_temp.cleave_table t WHERE CASE WHEN %s IS NOT NULL THEN clock_timestamp() > %L END LIMIT 1',
        format(trial, format('t.%I', name)), deadline)) FROM pg_class WHERE oid = rel AND relispopulated AND clock_timestamp() < deadline;
    RETURN NULL;
EXCEPTION
    WHEN feature_not_supported OR data_exception OR syntax_error OR ambiguous_function THEN RETURN SQLERRM; -- unsupported.LossyValue
    WHEN lock_not_available OR insufficient_privilege OR undefined_table OR undefined_column THEN RETURN NULL;
END $$;

REVOKE ALL ON FUNCTION cleave.doubtful_columns, cleave.try_values FROM PUBLIC;
