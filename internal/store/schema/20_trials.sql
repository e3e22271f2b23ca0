-- A router may read a follower's copy in order to time a query. It shows the rows to nobody, and then closes the connection.

CREATE FUNCTION cleave.begin_trial(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given), set_config('cleave.trial', cleave.time_signature('trial ' || cleave.connection_name()), true);
END $$;

CREATE FUNCTION cleave.is_trial() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN current_setting('cleave.trial', true) <> '' THEN current_setting('cleave.trial') = cleave.time_signature('trial ' || cleave.connection_name()) END IS TRUE;
END $$;
