ALTER TABLE cleave.catalog ADD altered jsonb;
