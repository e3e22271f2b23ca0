-- A refusal must end its transaction. A function that caught one would go on as if the table were empty, or the write made.

-- The calls that have led to the caller, innermost first, in English.
CREATE FUNCTION cleave.call_stack() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF NOT starts_with(stack, 'PL/pgSQL function cleave.call_stack() line') OR current_setting('lc_messages') !~ '^(C|POSIX|en|)([._]|$)' THEN
        BEGIN
            PERFORM set_config('lc_messages', 'C', true);
            GET DIAGNOSTICS stack = PG_CONTEXT;
            RAISE no_data_found; -- only a rollback can bring back an empty value
        EXCEPTION WHEN no_data_found OR insufficient_privilege THEN
            NULL;
        END;
    END IF;
    IF strpos(stack, 'function "cleave"."') > 0 THEN -- it was compiled under quote_all_identifiers
        stack := regexp_replace(stack, '^PL/pgSQL function "cleave"\."(\w+)"', 'PL/pgSQL function cleave.\1', 'gn');
    END IF;
    -- This frame and the caller's go. Between them is one for the caller's expression, unless its plan is simple.
    RETURN regexp_replace(stack, '^[^\n]*\n((SQL|PL/pgSQL) (expression|assignment) [^\n]*\n)?[^\n]*\n?', '');
END $$;

-- The text of the application's code on the stack, or more.
CREATE FUNCTION cleave.code_on(stack text) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(' ', stack, current_query(), string_agg(prosrc, ' ')) FROM pg_proc
    WHERE oid >= 16384 AND pronamespace <> 'cleave'::regnamespace
        AND (strpos(stack, proname || '(') > 0 OR strpos(stack, replace(proname, '"', '""') || '"(') > 0 OR strpos(stack, '"' || proname || '"') > 0)
$$;

-- Raises an error that nothing on the stack catches. WHEN OTHERS lets assert_failure pass, so under a handler that is the
-- class, with the true one in place of a constraint's name. A handler can name that class too, and one in another
-- language takes any. Then the connection ends.
CREATE FUNCTION cleave.doom(code text, message text, hint text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack   text := cleave.call_stack();
    plpgsql boolean := stack ~ 'PL/pgSQL function (?!cleave\.)';
    source  text := CASE WHEN plpgsql THEN cleave.code_on(stack) END;
    label   text := 'cleave_' || code;
BEGIN
    IF source ~* 'assert_failure|plpgsql_error|P000[04]' OR (plpgsql OR stack !~ 'PL/pgSQL function cleave\.[^\n]*$')
        AND EXISTS (SELECT FROM pg_language WHERE lanispl AND lanname <> 'plpgsql')
    THEN
        RAISE INFO assert_failure USING CONSTRAINT = label, MESSAGE = message, HINT = hint;
        PERFORM pg_terminate_backend(pg_backend_pid());
    ELSIF source ~* '\mexception\M' OR plpgsql AND current_setting('transaction_isolation') <> 'read committed' THEN -- which may not see the source
        RAISE assert_failure USING CONSTRAINT = label, MESSAGE = message, HINT = hint;
    END IF;
    RAISE USING ERRCODE = code, MESSAGE = message, HINT = hint;
END $$;
