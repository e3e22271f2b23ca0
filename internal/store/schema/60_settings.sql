-- Gives a pooled connection those of a session's settings that its login may not make. The session has made them under another role, or in a
-- function of that role's. No extension's is among them: a store that has not loaded it would have taken any value from anyone.
CREATE FUNCTION cleave.restore_settings(token text, settings jsonb) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM set_config(name, settings ->> lower(name), false) FROM pg_settings
    WHERE context = 'superuser' AND settings ? lower(name) AND strpos(name, '.') = 0 AND name <> 'log_parameter_max_length'; -- which would show the token
END $$;
