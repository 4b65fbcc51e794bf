/** Content-addressed storage of model files, and their resumable transfer in constant memory. */
package dev.koru.transfer;
