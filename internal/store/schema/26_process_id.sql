-- A session's process id is that of its connection to the first store. Stored code in the other stores calls this function in place of
-- the built-in one, as it does for the transaction's id, and a router gives it the value if its client has asked for that.

CREATE FUNCTION cleave.set_process_id(given text, id int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM set_config('cleave.pid', cleave.time_signature('pid ' || id) || id, true);
END $$;

CREATE FUNCTION cleave.pg_backend_pid() RETURNS int LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    setting text := current_setting('cleave.pid', true);
BEGIN
    IF setting <> '' AND left(setting, 64) = cleave.time_signature('pid ' || substr(setting, 65)) THEN
        RETURN substr(setting, 65);
    END IF;
    RETURN pg_backend_pid();
END $$;

-- Says, from the rest of its statement, whether a call looks its own process up in this store, and so needs the true id.
-- Package analyze refuses what could show the difference.
CREATE FUNCTION cleave.finds_itself(before text, after text) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT
RETURN before ~* '\mpg_(blocking_pids|cancel_backend|terminate_backend)[\s(]+$'
    OR before ~* '\mpg_(locks|stat_)' AND (before ~* '\m(where|and|or|on|not)[\s(]+([\w"]+\s*\.\s*)*"?pid"?[\s)]*(=|<>|!=)[\s(]*$'
        OR before ~* '\m(where|and|or|on|not)[\s(]*$' AND after ~* '^[\s)]*(=|<>|!=)[\s(]*([\w"]+\s*\.\s*)*"?pid\M');
