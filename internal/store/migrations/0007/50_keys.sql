ALTER TABLE cleave.key_changes ADD settings text;
