-- Lets a direct client measure a placeholder without opening it, which a standby or a read-only transaction would have to refuse.

-- Returns null unless the relation has a guard's method.
CREATE FUNCTION cleave.size_of_files(asked text, rel regclass, fork text DEFAULT NULL) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    toast oid := (SELECT reltoastrelid FROM pg_class WHERE oid = rel AND relam IN (SELECT guard FROM cleave.guard_methods));
    parts oid[];
BEGIN
    IF toast IS NULL THEN
        RETURN NULL;
    END IF;
    parts := ARRAY(
        SELECT rel::oid WHERE asked <> 'pg_indexes_size'
        UNION SELECT indexrelid FROM pg_index WHERE indrelid = rel AND indislive AND asked IN ('pg_indexes_size', 'pg_total_relation_size')
        UNION SELECT unnest(ARRAY[toast, indexrelid]) FROM pg_index WHERE indrelid = toast AND indislive AND asked IN ('pg_table_size', 'pg_total_relation_size'));
    RETURN (WITH RECURSIVE segments (path, n, bytes) AS (
            SELECT pg_relation_filepath(part) || replace('_' || name, '_main', ''), -1, 0::bigint
            FROM unnest(parts || 0::oid) part, unnest('{main,fsm,vm,init}'::text[]) name WHERE name = coalesce(fork, name)
            UNION ALL
            SELECT path, n + 1, (pg_stat_file(path || concat('.' || nullif(n + 1, 0)), true)).size FROM segments WHERE bytes IS NOT NULL)
        SELECT sum(bytes) FROM segments);
END $$;

CREATE FUNCTION cleave.guard_sizes() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    f record;
BEGIN
    FOR f IN SELECT oid, proname, oidvectortypes(proargtypes) AS types, CASE pronargs WHEN 1 THEN '$1' ELSE '$1, $2' END AS arguments FROM pg_proc
        WHERE oid = ANY ('{"pg_relation_size(regclass, text)",pg_table_size(regclass),pg_indexes_size(regclass),pg_total_relation_size(regclass)}'::regprocedure[]::oid[])
        ORDER BY oid
    LOOP
        CONTINUE WHEN NOT cleave.claim_built_in(f.oid);
        PERFORM cleave.add_helpers(format($ddl$
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_%1$s(%2$s) RETURNS bigint LANGUAGE internal STRICT PARALLEL SAFE AS %1$L;
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_unopened_%1$s(%2$s) RETURNS bigint LANGUAGE plpgsql STRICT PARALLEL SAFE AS $body$
            DECLARE
                stack pg_catalog.text;
            BEGIN
                IF pg_catalog.to_regnamespace('cleave') IS NULL THEN
                    RETURN pg_catalog.cleave_%1$s(%3$s);
                ELSIF pg_catalog.current_setting('cleave.pooled', true) IS NOT NULL THEN
                    GET DIAGNOSTICS stack = PG_CONTEXT;
                    IF stack OPERATOR(pg_catalog.~) 'EXECUTE|OPEN|RETURN QUERY' THEN
                        RETURN cleave.admit_statistics(cleave.call_stack(), $1) OPERATOR(pg_catalog.+) pg_catalog.cleave_%1$s(%3$s);
                    END IF;
                    RETURN pg_catalog.cleave_%1$s(%3$s);
                ELSIF pg_catalog.current_setting('application_name') OPERATOR(pg_catalog.~) '^cleave( |$)' THEN
                    RETURN pg_catalog.cleave_%1$s(%3$s);
                END IF;
                RETURN coalesce(cleave.size_of_files(%1$L, %3$s), pg_catalog.cleave_%1$s(%3$s));
            END $body$ $ddl$, f.proname, f.types, f.arguments));
        PERFORM cleave.give_body(f.oid, format('SELECT pg_catalog.cleave_unopened_%s(%s)', f.proname, f.arguments));
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.guard_sizes FROM PUBLIC;
